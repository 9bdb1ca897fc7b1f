"""Backup and restore of a replica's history."""
