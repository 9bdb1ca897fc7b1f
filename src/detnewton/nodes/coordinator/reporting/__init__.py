"""The status, problems, retrains and versions that the HTTP API reports."""
