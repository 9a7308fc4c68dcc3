"""guildhall orchestrator"""

from guildhall.cli.roles import create_role_app
from guildhall.config import OrchestratorConfig

app = create_role_app(
    "orchestrator", OrchestratorConfig, "An orchestrator: plans and commits steps, or stands by."
)
