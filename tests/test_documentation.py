"""The manual's links, and the README's table of pages."""

import re
from pathlib import Path

REPOSITORY = Path(__file__).parent.parent
README = REPOSITORY / "README.md"
PAGES = sorted((REPOSITORY / "docs").glob("*.md"))


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def is_link_valid(page, link):
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or anchor in list_anchors(target))


def test_every_relative_link_has_a_target():
    pages = [
        *REPOSITORY.glob("*.md"),
        *PAGES,
        REPOSITORY / "acceptance" / "README.md",
        *REPOSITORY.glob("journal/**/*.md"),
    ]
    links = [(page, link) for page in pages for link in re.findall(r"\]\(([^):]+)\)", page.read_text())]
    assert [f"{page.name}: {link}" for page, link in links if not is_link_valid(page, link)] == []


def test_readme_lists_every_page():
    assert [page.name for page in PAGES if f"](docs/{page.name}) |" not in README.read_text()] == []
