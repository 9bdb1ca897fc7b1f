"""Credentials, TLS and authorization."""
