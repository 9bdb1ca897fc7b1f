"""Change notification between tasks of one event loop."""

import asyncio


class ChangeNotifier:
    def __init__(self) -> None:
        self._event = asyncio.Event()

    def get_next_change(self) -> asyncio.Event:
        """Return an event that the next `notify_waiters` sets. Take it before reading the state that it guards."""
        return self._event

    def notify_waiters(self) -> None:
        self._event.set()
        self._event = asyncio.Event()
