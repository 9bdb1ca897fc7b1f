"""Backs up a replica and restores it, with the real commands."""

from testing.commands import run_command


def restore_history(tmp_path):
    arguments = ["--state-directory", tmp_path / "first/state/replica-0", "--output", tmp_path / "backup"]
    assert run_command("backup", *arguments).returncode == 0
    arguments = ["--data-directory", tmp_path / "restored/replica-0", "--minimum-version", 60]
    assert run_command("restore", tmp_path / "backup", *arguments).returncode == 0
