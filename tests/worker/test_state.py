from detnewton.nodes.worker.state import StateStore


def test_state_survives_a_restart_and_is_separate_for_each_worker(tmp_path):
    directory = str(tmp_path / "state")
    StateStore(directory, "../shard", "primary").write(b"value")

    assert StateStore(directory, "../shard", "primary").read() == b"value"
    assert StateStore(directory, "../shard", "standby").read() is None
    assert [path.name for path in tmp_path.iterdir()] == ["state"]


def test_unusable_directory_keeps_the_state_in_memory(tmp_path):
    (tmp_path / "file").touch()
    store = StateStore(str(tmp_path / "file"), "shard", "worker")

    assert store.read() is None
    store.write(b"value")
    assert store.read() == b"value"
