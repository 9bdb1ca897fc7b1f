import pytest
from playwright.sync_api import expect

from testing.browser import CHROMIUM_PATH, open_page
from testing.programs import require_program

expect.set_options(timeout=60_000)


@pytest.fixture
def page():
    """A page that fails the test on a script error, a dialog or a violation of the content security policy."""
    require_program("Chromium", CHROMIUM_PATH)
    problems = []
    with open_page() as page:
        page.on("pageerror", lambda error: problems.append(error))
        page.on("dialog", lambda dialog: problems.append(dialog))
        page.on("console", lambda item: "Failed to load resource" in item.text or problems.append(item.text))
        yield page
    assert problems == []
