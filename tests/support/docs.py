"""Runs the shell commands of a documentation page, so that the page cannot drift from the product."""

import os
import re
import subprocess
import sys
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).parents[2]
_HEADING_OR_CODE_BLOCK = re.compile(
    r"^#+ (?P<heading>[^\n]+)$|^```(?P<language>[^\n]*)\n(?P<code>.*?)^```$", re.MULTILINE | re.DOTALL
)


def extract_code_blocks(page, language="sh"):
    """Return {heading: [code]} for the fenced blocks of language in page, a path such as "docs/audit.md"."""
    sections, heading = {}, ""
    for match in _HEADING_OR_CODE_BLOCK.finditer((REPOSITORY_DIRECTORY / page).read_text()):
        heading = match["heading"] or heading
        if match["language"] == language:
            sections.setdefault(heading, []).append(match["code"])
    return sections


class DocumentRunner:
    """Runs the `sh` blocks of a page in working_directory. Exported variables carry over between calls.

    replacements maps example values in the page, such as a month or a URL, to the test's values.
    """

    def __init__(self, page, working_directory, replacements=None, environment=None):
        self.replacements = replacements or {}
        self._sections = extract_code_blocks(page)
        self.remaining_headings = list(self._sections)
        self._working_directory = working_directory
        path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
        self._environment = os.environ | {"PATH": path, "COLUMNS": "200"} | (environment or {})

    def run_section(self, heading):
        """Run the blocks under heading, assert that every command succeeds, and return standard output."""
        script = "".join(self._sections[heading])
        for example, value in self.replacements.items():
            script = script.replace(example, str(value))
        result = self.run_script(script)
        assert result.returncode == 0, f"section {heading!r}:\n{script}\n{result.stdout}\n{result.stderr}"
        self.remaining_headings = [other for other in self.remaining_headings if other != heading]
        return result.stdout

    def run_script(self, script, input_text=""):
        """Run script up to its first failing command, and return the CompletedProcess."""
        result = subprocess.run(
            ["bash", "-e", "-o", "pipefail", "-c", f"{script}\nprintf '\\0'; env -0"],
            cwd=self._working_directory,
            env=self._environment,
            input=input_text,
            capture_output=True,
            text=True,
            timeout=300,
        )
        result.stdout, *variables = result.stdout.split("\0")
        self._environment |= dict(variable.split("=", 1) for variable in variables if variable)
        return result
