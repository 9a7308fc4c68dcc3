"""Files, agents and documentation runners of a member that operates its own nodes."""

import contextlib
import csv
import random
import shlex
import subprocess

from guildhall.config import FileSource
from tests.support.commands import GUILDHALL_COMMAND
from tests.support.docs import DocumentRunner, extract_code_blocks

RISK_WORDS = {"low": "runner", "moderate": "commuter", "high": "smoker", "severe": "stuntman"}


def write_risk_examples(path, row_count, seed=0):
    generator = random.Random(f"{path.name}{seed}")
    with path.open("w", newline="") as file:
        writer = csv.writer(file)
        writer.writerow(["text", "task", "label"])
        for index, label in enumerate(generator.choices(list(RISK_WORDS), k=row_count)):
            writer.writerow([f"Applicant {index} is a {RISK_WORDS[label]}", "insurance-risk", label])
    return FileSource(paths=(path,))


def create_member_runner(page, directory, cluster, member_id, replacements):
    """Return a DocumentRunner that has run the page's Connect section with the member's token."""
    status = cluster.get_status()
    connection = {
        "https://api-0.example.org:8443,https://api-1.example.org:8443": ",".join(status.api_urls),
        "service-ca.crt": status.ca_file,
        "member.token": status.token_files[member_id],
    }
    runner = DocumentRunner(page, directory, connection | replacements)
    runner.run_section("Connect")
    return runner


def run_python_example(runner, page):
    (program,) = extract_code_blocks(page, "python")["From Python"]
    for example, value in runner.replacements.items():
        program = program.replace(example, str(value))
    result = runner.run_script(f"OMP_NUM_THREADS=1 python -c {shlex.quote(program)}")
    assert result.returncode == 0, result.stderr
    return result.stdout


@contextlib.contextmanager
def run_agent_process(config_path, log_path):
    with log_path.open("w") as log:
        process = subprocess.Popen([*GUILDHALL_COMMAND, "agent", "run", "--config", config_path], stderr=log)
    try:
        yield process
    finally:
        process.kill()
        process.wait()


def get_failures(checks):
    return {check.name: check.detail for check in checks if check.status == "failed"}
