"""The recorded sampling rates that a window uses."""

import contextlib

import pytest

from detnewton.control import commands, draft, outcomes
from detnewton.control.documents import StateDecoder, encode_changes
from detnewton.control.snapshots import find_rate_conflicts, select_backtest_rate
from detnewton.errors import InputError
from detnewton.formats.reports import RetrainState
from detnewton.legacy.release_0_5 import upgrade_state
from detnewton.validation.ledger import ValidationResult
from testing.known_issues import check_expectation, expect_known_issue
from tests.control.world import ROUND, World

SAMPLING_CONDITION = "label = 1 OR bucket = 0"


def submit_rate(world, model, hour, rate, **fields):
    if "time" in fields:
        world.stated_times = world.stated_times | {f"hour-{hour}": fields["time"]}
    retrain_id = world.submit(f"hour-{hour}", model=model, negative_sampling_rate=rate, **fields)
    assert retrain_id, world.refusal
    return retrain_id


def publish_rates(*statements, **settings):
    """Each statement is a model, an hour and a rate."""
    world = World(hours=range(6))
    for statement in statements:
        submit_rate(world, *statement, **settings)
        world.finish()
    return world


def list_skipped_hours(world, model="default"):
    """The window is that of hour-5, whose rate is 0.1."""
    world.fail_over()
    request = world.build_request("hour-5", model, negative_sampling_rate=0.1)
    return [hour for hour in range(5) if find_rate_conflicts(world.state, request, {f"hour-{hour}": hour})]


@pytest.mark.parametrize(("rate", "expected"), [(1.0, []), (0.5, [1, 2, 3, 4])])
@pytest.mark.parametrize(("model", "other_model"), [("default", "ranking"), ("ranking", "default")])
def test_another_rate_between_own_snapshots_counts_if_it_was_set(model, other_model, rate, expected):
    assert list_skipped_hours(publish_rates((model, 0, 0.1), (other_model, 4, rate)), model) == expected


@pytest.mark.parametrize("rate", [1.0, 0.5])
@pytest.mark.parametrize(("model", "other_model"), [("default", "ranking"), ("ranking", "default")])
def test_own_rates_outrank_those_of_another_model(model, other_model, rate):
    world = publish_rates((model, 0, 0.1), (other_model, 0, rate), (other_model, 4, rate))
    assert list_skipped_hours(world, model) == []


def test_another_model_does_not_admit_a_snapshot_inside_a_run_of_another_own_rate():
    world = publish_rates(*(("default", hour, 0.5) for hour in (0, 2, 4)), ("ranking", 2, 0.1))
    assert list_skipped_hours(world) == [0, 1, 2, 3, 4]


def test_only_statement_about_a_snapshot_counts():
    world = publish_rates(("default", 0, 0.5), ("default", 4, 0.5), ("ranking", 2, 0.1))
    assert list_skipped_hours(world) == [0, 1, 3, 4]


def test_named_model_that_never_set_a_rate_is_ignored():
    assert list_skipped_hours(publish_rates(("ranking", 4, 1.0))) == []


@pytest.mark.parametrize("earlier_rate", [1.0, 0.2])
@pytest.mark.parametrize("feature_count", [3, 300])
def test_new_model_uses_the_rates_of_another_with_settings_of_any_length(feature_count, earlier_rate):
    features = tuple(f"long_feature_name_{index}" for index in range(feature_count))
    world = publish_rates(*(("default", *pair) for pair in enumerate([earlier_rate] * 2 + [0.1])), features=features)
    assert list_skipped_hours(world, "challenger") == [0, 1]


@pytest.mark.parametrize(("rates", "expected"), [([0.2, 0.2, 0.1], [0, 1]), ([1.0, 1.0, 0.1], [0, 1]), ([1.0] * 3, [])])
def test_rates_of_a_model_with_another_weight_count_if_both_models_state_rates(rates, expected):
    world = publish_rates(*(("default", *pair) for pair in enumerate(rates)), weight="w")
    assert list_skipped_hours(world, "challenger") == expected


@pytest.mark.parametrize("role", ["weight", "offset"])
def test_snapshots_whose_correcting_column_the_request_omits_are_skipped(role):
    world = publish_rates(*(("default", hour, 0.1) for hour in (0, 1)), **{role: "correction"})
    submit_rate(world, "default", 3, 0.1)
    assert world.finish() and list_skipped_hours(world) == [0, 1, 2]
    request = world.build_request("hour-5", "default", negative_sampling_rate=0.1, **{role: "correction"})
    assert find_rate_conflicts(world.state, request, {f"hour-{hour}": hour for hour in range(5)}) == {}


def test_resubmission_without_the_weight_skips_the_unrecorded_snapshots_in_later_windows_too():
    world = publish_rates(("default", 4, 0.1), weight="w")
    retrain_id = submit_rate(world, "default", 4, 0.1)
    causes = find_rate_conflicts(world.state, world.state.retrains[retrain_id].request, {"hour-2": 2, "hour-3": 3})
    verdicts = {name: ValidationResult("key", cause) for name, cause in causes.items()}
    world.apply(commands.SkipSnapshots(retrain_id, 1, verdicts, False, None, world.list_files("hour-4")))
    assert world.finish() and list_skipped_hours(world) == [0, 1, 2, 3]


def test_rejected_request_with_an_offset_skips_no_snapshot():
    world = publish_rates(("default", 4, 0.1))
    submit_rate(world, "default", 4, 0.1, offset="bid")
    assert world.finish(RetrainState.REJECTED) and list_skipped_hours(world) == []


def test_rejected_first_request_with_an_offset_skips_no_snapshot():
    world = publish_rates()
    submit_rate(world, "default", 4, 0.1, offset="bid")
    assert world.finish(RetrainState.REJECTED) and list_skipped_hours(world) == []
    assert world.republish(-1) and list_skipped_hours(world) == [0, 1, 2, 3, 4]


def test_superseded_request_with_a_weight_skips_its_snapshot():
    world = publish_rates()
    submit_rate(world, "default", 3, 0.1, weight="w")
    submit_rate(world, "default", 4, 0.1)
    assert world.finish() and list_skipped_hours(world) == [0, 1, 2, 3]


def commit_round(world, retrain_id):
    world.apply(commands.CommitRound(retrain_id, world.get_attempt(retrain_id).number, ROUND))


def test_cancelled_request_with_a_correcting_weight_skips_its_snapshot():
    world = publish_rates(("default", 1, 0.1))
    commit_round(world, submit_rate(world, "default", 3, 0.1, weight="w"))
    assert world.cancel() and 3 in list_skipped_hours(world)


@expect_known_issue("a mistaken column leaves the same state as one that corrects for sampling")
@pytest.mark.parametrize("role", ["weight", "offset"])
def test_cancelled_request_with_a_column_skips_no_snapshot(role):
    world = publish_rates(("default", 1, 0.1))
    commit_round(world, submit_rate(world, "default", 3, 0.1, **{role: "bid"}))
    assert world.cancel()
    check_expectation((hours := list_skipped_hours(world)) == [], hours)


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_superseded_weight_counts_after_a_cancelled_or_rejected_request(is_cancelled):
    world = publish_rates(("default", 1, 0.1))
    commit_round(world, submit_rate(world, "default", 3, 0.1))
    assert world.cancel() if is_cancelled else world.finish(RetrainState.REJECTED)
    submit_rate(world, "default", 3, 0.1, weight="w")
    submit_rate(world, "default", 4, 0.1)
    assert world.finish() and list_skipped_hours(world) == [2, 3]


def list_skipped_names(world, absent_columns):
    """The window is that of hour-5, and each older snapshot lacks `absent_columns`."""
    world.fail_over()
    request = world.build_request("hour-5", negative_sampling_rate=0.1)
    times = {f"hour-{hour}": hour for hour in range(5)}
    return sorted(find_rate_conflicts(world.state, request, times, dict.fromkeys(times, frozenset(absent_columns))))


@pytest.mark.parametrize(
    ("statements", "expected"),
    [
        ([{"weight": "absent"}], []),
        ([{"weight": "w", "offset": "absent"}], ["hour-2", "hour-3"]),
        ([{"weight": "absent"}, {"weight": "w"}], ["hour-2", "hour-3"]),
        ([{"weight": "w"}, {"weight": "absent"}], ["hour-2", "hour-3"]),
        ([{}, {"weight": "w"}], ["hour-2", "hour-3"]),
    ],
)
def test_superseded_column_counts_unless_the_files_lack_it(statements, expected):
    world = publish_rates(("default", 1, 0.1))
    for settings in statements:
        submit_rate(world, "default", 3, 0.1, **settings)
    submit_rate(world, "default", 4, 0.1)
    assert world.finish() and list_skipped_names(world, ["absent"]) == expected


def test_absent_superseded_column_hides_no_published_weight():
    world = publish_rates(("default", 1, 0.1), weight="w")
    submit_rate(world, "default", 2, 0.1, weight="absent")
    submit_rate(world, "default", 4, 0.1)
    assert world.finish() and list_skipped_names(world, ["absent", "w"]) == [f"hour-{hour}" for hour in range(4)]


def test_publication_replaces_the_superseded_columns():
    world = publish_rates()
    submit_rate(world, "default", 3, 0.1, weight="w")
    submit_rate(world, "default", 4, 0.1)
    assert world.cancel() and submit_rate(world, "default", 3, 0.1)
    assert world.finish() and list_skipped_hours(world) == []


def test_superseded_columns_do_not_outlast_their_cycle():
    world = World(hours=(10, 11, 12))

    def submit_hour(hour, **settings):
        submit_rate(world, "default", hour % 24, 0.1, pattern="hour-%H", time=3600 * hour, **settings)

    submit_hour(10)
    assert world.finish() and world.write_files("hour-10")
    submit_hour(34, weight="w")
    submit_hour(35)
    assert world.finish() and world.write_files("hour-10") and world.write_files("hour-11")
    submit_hour(58)
    submit_hour(59)
    request = world.build_request("hour-12", pattern="hour-%H", time=3600 * 60, negative_sampling_rate=0.1)
    assert world.finish() and find_rate_conflicts(world.state, request, {"hour-10": 3600 * 58}) == {}


def test_rejected_rewrite_keeps_the_published_weight():
    world = publish_rates(("default", 4, 0.1), weight="w")
    assert world.write_files("hour-4") and submit_rate(world, "default", 4, 0.1, weight="w")
    assert world.finish(RetrainState.REJECTED) and list_skipped_hours(world) == [0, 1, 2, 3, 4]


def test_weight_in_another_case_skips_no_snapshot():
    world = publish_rates(("default", 4, 0.1), weight="w")
    request = world.build_request("hour-5", "default", negative_sampling_rate=0.1, weight="W")
    assert find_rate_conflicts(world.state, request, {"hour-4": 4}) == {}


def test_rate_of_a_retrain_that_is_superseded_before_its_first_round_counts(monkeypatch):
    monkeypatch.setattr(outcomes, "RETAINED_RETRAIN_COUNT", 1)
    world = publish_rates()
    for hour, rate in enumerate([0.1, 0.1, 0.04, 0.1, 0.1, 0.1]):
        submit_rate(world, "default", hour, rate)
    assert list_skipped_hours(world) == [2]


def test_rate_of_a_candidate_counts_once_it_is_promoted():
    world = publish_rates(*(("default", hour, 0.1) for hour in range(5)))
    submit_rate(world, "default", 4, 0.15, publish=False)
    assert world.finish() and list_skipped_hours(world) == []
    assert world.republish(-1) and list_skipped_hours(world) == [4]


@pytest.mark.parametrize("state", [RetrainState.PUBLISHED, RetrainState.REJECTED])
def test_revert_or_repetition_states_a_rate_again(state):
    world = publish_rates(*(("default", hour, 0.1) for hour in range(5)))
    submit_rate(world, "default", 4, 1.0)
    assert world.finish(state) and list_skipped_hours(world) == [4]
    assert world.republish(4) if state is RetrainState.PUBLISHED else submit_rate(world, "default", 4, 0.1)
    assert list_skipped_hours(world) == []


@pytest.mark.parametrize("retained_count", [1, 100])
@pytest.mark.parametrize("state", [RetrainState.PUBLISHED, RetrainState.REJECTED])
def test_revert_does_not_replace_the_rate_of_rewritten_files(state, retained_count, monkeypatch):
    monkeypatch.setattr(outcomes, "RETAINED_RETRAIN_COUNT", retained_count)
    world = publish_rates(*(("default", hour, 0.1) for hour in range(5)))
    assert world.write_files("hour-4") and submit_rate(world, "default", 4, 0.4) and world.finish(state)
    assert world.republish(4) and list_skipped_hours(world) == [4]


def test_promotion_states_the_rate_of_rewritten_files():
    world = publish_rates(*(("default", hour, 0.1) for hour in range(5)))
    assert world.write_files("hour-4") and submit_rate(world, "default", 4, 0.4, publish=False) and world.finish()
    assert world.republish(-1) and list_skipped_hours(world) == [4]


def test_upgrade_identifies_the_files_of_a_recorded_rate():
    world = publish_rates(*(("default", hour, 0.1) for hour in range(5)))
    assert world.write_files("hour-4") and submit_rate(world, "default", 4, 0.4) and world.finish()
    stored = draft.StateDraft(world.state, world.config, world.now)
    stored.update_snapshot("default", "hour-4", sampling_key="", sampling_version=0)
    world.state = upgrade_state(stored.state, world.config, world.now)
    assert world.republish(4) and list_skipped_hours(world) == [4]


def test_cancelled_retrain_does_not_replace_a_rate():
    world = publish_rates(("default", 4, 0.1))
    world.apply(commands.CommitRound(submit_rate(world, "default", 4, 1.0), 1, ROUND))
    assert world.cancel() and world.state.get_model("default").snapshots["hour-4"].sampling.rate == 0.1


def test_records_are_bounded_for_each_model(monkeypatch):
    monkeypatch.setattr(draft, "MAX_SNAPSHOT_COUNT", 3)
    world = publish_rates(*((model, hour, 0.1) for model in ("default", "other") for hour in range(5)))
    assert [list(model.snapshots) for model in world.state.models.values()] == [["hour-2", "hour-3", "hour-4"]] * 2


def test_recurring_name_without_a_statement_may_have_the_rate_of_either_neighbor():
    world = World(hours=range(10, 16))
    for hour, rate in ((10, 0.5), (13, 0.1)):
        submit_rate(world, "default", hour, rate, pattern="hour-%H", time=3600 * hour)
        world.finish()
    request = world.build_request("hour-15", pattern="hour-%H", time=3600 * 15, negative_sampling_rate=0.1)
    times = {f"hour-{hour}": 3600 * hour for hour in range(11, 15)}
    assert list(find_rate_conflicts(world.state, request, times)) == ["hour-11", "hour-12"]


def test_superseded_retrain_replaces_the_rate_of_the_previous_cycle():
    world = World(hours=(10, 11))
    submit_rate(world, "default", 10, 0.1, pattern="hour-%H", time=3600 * 10)
    world.finish()
    for hour in (10, 11):
        submit_rate(world, "default", hour, 0.5, pattern="hour-%H", time=3600 * (24 + hour))
    assert world.state.get_model("default").snapshots["hour-10"].sampling.rate == 0.5


@pytest.mark.parametrize(("rate", "model", "expected"), [(1.0, "a", [0, 1]), (0.5, "a", [0, 1]), (0.5, "b", [])])
def test_rates_outlast_repeated_deletions_of_their_model(rate, model, expected):
    world = publish_rates(("a", 0, rate), ("a", 1, rate))
    world.apply(commands.DeleteModel("a", revision=world.state.revision))
    submit_rate(world, "a", 2, 0.1 if expected else rate)
    world.finish()
    world.apply(commands.DeleteModel("a", revision=world.state.revision))
    assert StateDecoder().decode_state(encode_changes(None, world.state)) == world.state
    assert list_skipped_hours(world, model) == expected


def test_recreated_model_corrects_the_rates_of_the_deleted_one():
    world = publish_rates(*(("a", hour, 1.0) for hour in range(6)))
    world.apply(commands.DeleteModel("a", revision=world.state.revision))
    assert list_skipped_hours(world, "a") == []


@pytest.mark.parametrize("model", ["default", "challenger"])
@pytest.mark.parametrize(("configured_rate", "last_rate"), [(0.1, 0.1), (1.0, None)])
def test_backtest_takes_the_recorded_rate_or_that_of_both_neighbours(model, configured_rate, last_rate):
    world = publish_rates((model, 1, 0.5), (model, 3, 0.5), (model, 5, 0.1))

    def select_rate(hour, **settings):
        request = world.build_request(f"hour-{hour}", model, False, negative_sampling_rate=configured_rate, **settings)
        with contextlib.suppress(InputError):
            return select_backtest_rate(world.state, request, None)

    assert list(map(select_rate, range(7))) == [0.5, 0.5, 0.5, 0.5, None, 0.1, last_rate]
    assert select_rate(1, label="converted") == configured_rate


@pytest.mark.parametrize(("model", "expected"), [("a", ["hour-0", "hour-1"]), ("b", [])])
def test_recreated_model_keeps_the_rates_of_recurring_names(model, expected):
    world = publish_rates()
    for hour, rate in enumerate([1.0, 1.0, 0.1]):
        submit_rate(world, "a", hour, rate, pattern="hour-%-H", time=3600 * hour)
        world.finish()
    world.apply(commands.DeleteModel("a", revision=world.state.revision))
    request = world.build_request("hour-4", model, pattern="hour-%-H", time=3600 * 4, negative_sampling_rate=0.1)
    assert list(find_rate_conflicts(world.state, request, {f"hour-{n}": 3600 * n for n in range(4)})) == expected


@pytest.mark.parametrize("model", ["default", "fast"])
def test_backtest_ignores_the_rate_of_a_model_with_another_condition(model):
    world = publish_rates(("fast", 2, 0.25), where="label = 1 OR bucket = 0")
    assert select_backtest_rate(world.state, world.build_request("hour-2", model, False), None) == 1


def test_backtest_keeps_the_other_rates_beside_a_statement_with_another_condition():
    world = publish_rates(("default", 1, 1.0), ("default", 2, 0.25))
    assert submit_rate(world, "default", 3, 1.0, where="bucket = 0") and world.finish()
    assert select_backtest_rate(world.state, world.build_request("hour-2", "default", False), None) == 0.25


@pytest.mark.parametrize("is_promoted", [False, True])
def test_backtest_is_refused_if_only_a_statement_with_another_condition_has_another_rate(is_promoted):
    world = publish_rates(("default", 1, 1.0))
    assert submit_rate(world, "default", 2, 0.25, where="bucket = 0", publish=not is_promoted) and world.finish()
    assert not is_promoted or world.republish(-1)
    assert submit_rate(world, "default", 3, 1.0) and world.finish()
    with pytest.raises(InputError, match=r"may be any of \[0.25, 1.0\]"):
        select_backtest_rate(world.state, world.build_request("hour-2", "default", False), None)


def test_backtest_is_refused_if_another_model_contradicts_the_neighbours():
    world = publish_rates(("default", 1, 1.0), ("ranking", 2, 0.25), ("default", 3, 1.0))
    with pytest.raises(InputError, match=r"may be any of \[0.25, 1.0\]"):
        select_backtest_rate(world.state, world.build_request("hour-2", "default", False), None)


def select_backtest_rates(world, hours, model="default"):
    """None stands for a refusal."""
    world.fail_over()
    rates = dict.fromkeys(hours)
    for hour in hours:
        with contextlib.suppress(InputError):
            rates[hour] = select_backtest_rate(world.state, world.build_request(f"hour-{hour}", model, False), None)
    return list(rates.values())


@pytest.mark.parametrize(
    ("rate", "settings", "expected"),
    [
        (1.0, {"weight": "w"}, 0.25),
        (1.0, {"offset": "log_rate"}, 0.25),
        (0.5, {"label": "converted", "allows_label_change": True}, 0.25),
        (0.25, {}, 0.25),
        (1.0, {}, None),
        (0.5, {"weight": "w"}, None),
    ],
)
def test_backtest_compares_the_columns_of_a_statement_with_another_condition(rate, settings, expected):
    world = publish_rates(("default", 1, 0.25))
    assert submit_rate(world, "default", 2, rate, where="country = 'US'", **settings)
    assert world.finish(RetrainState.REJECTED) and submit_rate(world, "default", 3, 0.25) and world.finish()
    assert select_backtest_rates(world, [1, 2, 3]) == [0.25, expected, 0.25]


def test_resubmission_passes_the_condition_of_a_rate_to_the_skipped_snapshots():
    world = publish_rates(("default", 1, 1.0))
    assert submit_rate(world, "default", 4, 0.25, weight="w", where=SAMPLING_CONDITION) and world.finish()
    verdicts = {"hour-3": ValidationResult("key", "cause")}
    retrain_id = submit_rate(world, "default", 4, 0.25, where=SAMPLING_CONDITION)
    world.apply(commands.SkipSnapshots(retrain_id, 1, verdicts, False, None, world.list_files("hour-4")))
    assert world.finish()
    assert select_backtest_rate(world.state, world.build_request("hour-3", publish=False, weight="w"), None) == 1


@pytest.mark.parametrize(
    ("rate", "settings", "expected"),
    [
        (0.25, {}, [None, None, None, 1]),
        (0.25, {"where": "country = 'US'"}, [None, None, None, 1]),
        (1.0, {}, [1, 1, 1, 1]),
        pytest.param(0.25, {"where": SAMPLING_CONDITION}, [1, 1, 1, 1], marks=expect_known_issue("any where counts")),
        (0.25, {"label": "converted"}, [1, 1, 1, 1]),
    ],
)
def test_backtest_of_a_recreated_model_is_refused_if_the_deleted_one_had_another_rate(rate, settings, expected):
    world = publish_rates(("a", 0, rate), ("a", 2, rate), **settings)
    world.apply(commands.DeleteModel("a", revision=world.state.revision))
    assert submit_rate(world, "a", 3, 1.0) and world.finish()
    assert select_backtest_rates(world, range(4), "b") == [1, 1, 1, 1]
    rates = select_backtest_rates(world, range(4), "a")
    assert rates in (expected, [None, None, None, 1])  # The known issue is a refusal, and never a wrong rate.
    check_expectation(rates == expected, rates)


@pytest.mark.parametrize(("hour", "is_refused"), [(10, True), (34, False)])
def test_backtest_compares_the_rate_of_a_deleted_model_only_in_its_cycle(hour, is_refused):
    world = World(hours=[10])
    assert submit_rate(world, "a", 10, 0.25, pattern="hour-%H", time=3600 * 10) and world.finish()
    world.apply(commands.DeleteModel("a", revision=world.state.revision))
    request = world.build_request("hour-10", "a", False, pattern="hour-%H", time=3600 * hour)
    with pytest.raises(InputError, match="may be any of") if is_refused else contextlib.nullcontext():
        assert select_backtest_rate(world.state, request, None) == 1


@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize("is_promoted", [False, True])
@pytest.mark.parametrize(
    "condition",
    ["country = 'US'", "label = 0 OR label = 1", "NOT (label = 1 AND x > 3)", "NOT (label = 0 AND is_bot = 1)"],
)
def test_rate_of_a_model_with_another_condition_may_be_that_of_the_files(condition, is_promoted, is_deleted):
    world = publish_rates(("fast", 2, 0.25), where=condition, publish=not is_promoted)
    assert not is_promoted or world.republish(-1)
    if is_deleted:
        world.apply(commands.DeleteModel("fast", revision=world.state.revision))
    world.fail_over()
    model = "fast" if is_deleted else "default"
    assert list(find_rate_conflicts(world.state, world.build_request("hour-3", model), {"hour-2": 2})) == ["hour-2"]
    request = world.build_request("hour-3", model, where=condition, negative_sampling_rate=0.5)
    assert list(find_rate_conflicts(world.state, request, {"hour-2": 2})) == ["hour-2"]


def test_rate_that_changes_under_one_sampling_condition_counts_for_other_models():
    world = publish_rates(("fast", 1, 0.05), ("fast", 2, 0.25), where=SAMPLING_CONDITION)
    assert "hour-1" in find_rate_conflicts(world.state, world.build_request("hour-3"), {"hour-1": 1, "hour-2": 2})
