"""Runs `detnewton train`, and returns its model."""

from detnewton import Model
from testing.commands import run_command


def train_model(shard_path, output_path, *options):
    result = run_command("train", shard_path, "--l2", "1e-4", "--output", output_path, *options)
    assert result.returncode == 0, result.stderr
    return Model.load(output_path), result


def try_train_model(location, *options):
    """Return the model or None, and standard error."""
    result = run_command("train", location, "--json", "--output", location.parent / ".model.json", *options)
    assert result.returncode in (0, 2), result.stderr
    return None if result.returncode else Model.decode_json(result.stdout), result.stderr
