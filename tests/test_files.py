import pytest

from detnewton.errors import InputError
from detnewton.files import replace_atomically, write_atomically


def test_failed_write_keeps_the_old_content_and_leaves_no_file(tmp_path):
    path = tmp_path / "value"
    write_atomically(path, b"old")
    with pytest.raises(RuntimeError), replace_atomically(path) as temporary_path:
        temporary_path.write_bytes(b"partial")
        raise RuntimeError
    assert path.read_bytes() == b"old"
    assert list(tmp_path.iterdir()) == [path]


def test_mode_applies_before_any_content_is_written(tmp_path):
    with replace_atomically(tmp_path / "secret", mode=0o600) as temporary_path:
        assert temporary_path.stat().st_mode & 0o777 == 0o600


def test_unwritable_destinations_are_refused(tmp_path):
    with pytest.raises(InputError, match="absent/value: No such file"):
        write_atomically(tmp_path / "absent" / "value", b"")
    with pytest.raises(InputError, match="not a regular file"):
        write_atomically(tmp_path, b"")


def test_symbolic_link_is_kept_and_its_target_is_replaced(tmp_path):
    (tmp_path / "link").symlink_to("target")
    write_atomically(tmp_path / "link", b"new")
    assert (tmp_path / "link").is_symlink()
    assert (tmp_path / "target").read_bytes() == b"new"
