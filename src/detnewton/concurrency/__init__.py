"""asyncio utilities that know nothing of training or of the store."""
