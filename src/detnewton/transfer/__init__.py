"""Large messages as payloads that their receiver pulls in chunks. No I/O; time is an argument."""
