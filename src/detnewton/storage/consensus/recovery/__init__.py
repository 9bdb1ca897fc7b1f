"""Decides when and how the etcd member starts, so that an empty, old or corrupt disk cannot roll the store back."""
