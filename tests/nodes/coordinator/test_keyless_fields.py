"""A number without a key is a field of the time only while its siblings agree."""

import re

import pytest

from detnewton.config.coordinator import SnapshotSettings
from detnewton.errors import InputError
from detnewton.formats.pattern_derivation import derive_pattern
from detnewton.formats.settings import RetrainSpec, TrainingSettings
from detnewton.nodes.coordinator.inputs.window import list_window
from tests.readers.csv_files import write_rows


def list_names(root, name, pattern):
    spec = RetrainSpec(snapshot=name, manifest=[], settings=TrainingSettings(window=2), snapshot_pattern=pattern)
    return [item.snapshot for item in list_window(SnapshotSettings(root=str(root)), spec).snapshots]


@pytest.mark.parametrize("template", ["2027-03-0{}/{}", "2027-03-0{}_{}", "2027/03/0{}/{}/clicks"])
@pytest.mark.parametrize("other_id", [57, 4711])
def test_window_refuses_a_field_whose_sibling_is_no_time(tmp_path, template, other_id):
    def write_snapshots(*ids):
        names = (template.format(day, number) for day in (1, 2) for number in ids)
        write_rows(tmp_path, *(f"{name}/{file}" for name in names for file in ("a.csv", "_SUCCESS")))

    write_snapshots("03", 7, 12)
    name = template.format(2, 12)
    assert list_names(tmp_path, name, derive_pattern(name)) == [name, template.format(2, 7)]
    write_snapshots(other_id)
    with pytest.raises(InputError, match="--snapshot-pattern") as raised:
        list_names(tmp_path, name, derive_pattern(name))
    id_pattern, time_pattern = re.findall("to '(.*?)'", str(raised.value))
    assert list_names(tmp_path, name, id_pattern.replace("ID", "12")) == [name, template.format(1, 12)]
    assert list_names(tmp_path, name, time_pattern) == [name, template.format(2, 7)]
