from msgspec.structs import replace

from detnewton.formats.settings import ManifestEntry, RetrainSpec, TrainingSettings

RELEASE_0_1_ID = "c2aa67923b3d852711afaf28"
MANIFEST = [ManifestEntry(shard=shard, row_count=10, weight_sum=10.0) for shard in "ba"]
SPEC = RetrainSpec(snapshot="hour-1", manifest=MANIFEST, settings=TrainingSettings(features=("x*",)))


class ExtendedSettings(TrainingSettings, frozen=True, kw_only=True):
    added_number: float = 0.0
    added_list: list[str] = []  # noqa: RUF012


def test_added_field_changes_the_id_only_when_it_is_set():
    settings = ExtendedSettings(features=("x*",))
    assert SPEC.compute_id() == replace(SPEC, settings=settings).compute_id() == RELEASE_0_1_ID
    changed_specs = [
        replace(SPEC, settings=replace(settings, added_number=1.0)),
        replace(SPEC, settings=replace(settings, added_list=["a"])),
        replace(SPEC, model="other"),
        replace(SPEC, publish=False),
    ]
    assert len({RELEASE_0_1_ID, *(spec.compute_id() for spec in changed_specs)}) == 5
