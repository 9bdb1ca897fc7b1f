"""Reads checkpoint references from an archive's index."""


def read_published_checkpoint(index, version):
    return index.read_entry(version).entry.get_state("default").published_checkpoint
