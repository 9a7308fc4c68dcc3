"""Every relative link in the Markdown files names an existing file and heading."""

import re
from urllib.parse import unquote, urlsplit

import pytest
from markdown_it import MarkdownIt
from markdown_it.tree import SyntaxTreeNode

from tests.support.docs import REPOSITORY_DIRECTORY

PAGES = sorted(
    str(path.relative_to(REPOSITORY_DIRECTORY))
    for pattern in (
        "*.md",
        "docs/**/*.md",
        "examples/**/*.md",
        "experiments/**/*.md",
        "journal/**/*.md",
        "workloads/*.md",
    )
    for path in REPOSITORY_DIRECTORY.glob(pattern)
)


def find_nodes(path, node_type):
    tree = SyntaxTreeNode(MarkdownIt().enable("table").parse(path.read_text()))
    return [node for node in tree.walk() if node.type == node_type]


def list_anchors(path):
    """Return the URL fragments that GitHub derives from the headings of path."""
    titles = (
        "".join(node.content for node in heading.walk() if node.type in ("text", "code_inline"))
        for heading in find_nodes(path, "heading")
    )
    return [re.sub(r"[^\w -]", "", title.lower()).replace(" ", "-") for title in titles]


def is_broken_link(path, link):
    url = urlsplit(link)
    if url.scheme:
        return False
    target = path.parent / unquote(url.path) if url.path else path
    return not target.exists() or (bool(url.fragment) and unquote(url.fragment) not in list_anchors(target))


def find_broken_links(path):
    links = [node.attrs["href"] for node in find_nodes(path, "link")]
    links += [node.attrs["src"] for node in find_nodes(path, "image")]
    return [link for link in links if is_broken_link(path, link)]


@pytest.mark.parametrize("page", PAGES)
def test_relative_links_resolve(page):
    assert find_broken_links(REPOSITORY_DIRECTORY / page) == []


def test_missing_files_and_anchors_are_reported(tmp_path):
    path = tmp_path / "page.md"
    path.write_text(
        "# A replica's `data_directory`\n"
        "[a](#a-replicas-data_directory) [b](page.md#missing) [c](missing.md) ![d](missing.png)\n"
        "[e](https://example.org) `[f](code.md)`\n"
    )
    assert find_broken_links(path) == ["page.md#missing", "missing.md", "missing.png"]
