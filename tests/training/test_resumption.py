"""A resumed retrain that starts again needs the published Hessian, not that of its own last round."""

from dataclasses import replace

from detnewton.training.retrain import machine
from tests.training import simulation
from tests.training.bad_files import generate_files


class FailoverAfterSecondRound(simulation.Faults):
    def __init__(self):
        self.commit_count = 0

    def observe_instruction(self, instruction, now):
        self.commit_count += isinstance(instruction, machine.CloseRound)

    def should_fail_over(self, now):
        if is_due := self.commit_count == 2:
            self.commit_count += 1
        return is_due


def test_retrain_that_discards_its_checkpoint_has_the_published_hessian(monkeypatch):
    cluster, references, create_state = simulation.Simulation(should_verify=False), [], machine.create_state
    cluster.run_retrain(generate_files(4, 10_000_000), curvature="pooled")
    published_blob = cluster.blobs[cluster.published.reference_digest]

    def start_machine(start, *arguments):
        fields = {"previous_reference_blob": published_blob} if start.checkpoint else {}
        started = machine.RetrainMachine(replace(start, **fields), *arguments)
        if start.checkpoint:
            assert start.reference_blob != published_blob
            started._create_parent(start.window.feature_names)
        return started

    def record_reference(*arguments, previous, **options):
        references.append(previous and previous.reference_digest)
        return create_state(*arguments, previous=previous, **options)

    monkeypatch.setattr(simulation, "RetrainMachine", start_machine)
    monkeypatch.setattr(machine, "create_state", record_reference)
    cluster.run_retrain(generate_files(4, 10_000_000, seed=1), faults=FailoverAfterSecondRound(), curvature="pooled")
    assert [reference is not None for reference in references] == [True, True]
