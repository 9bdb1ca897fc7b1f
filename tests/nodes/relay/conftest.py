from tests.network_faults.harness import network

__all__ = ["network"]
