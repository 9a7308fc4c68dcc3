import subprocess
import sys


def test_roles_without_a_model_do_not_import_pytorch():
    """It would cost each of their processes 2 s at every start, and 150 MiB."""
    modules = ", ".join(f"guildhall.{role}.main" for role in ("orchestrator", "api", "ledger", "custodian"))
    subprocess.run(
        [sys.executable, "-c", f"import sys, {modules}; sys.exit('torch' in sys.modules)"], check=True
    )
