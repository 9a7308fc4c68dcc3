"""guildhall worker"""

from guildhall.cli.roles import create_role_app
from guildhall.config import WorkerConfig

app = create_role_app(
    "worker", WorkerConfig, "A worker: visits its members, then filters and scores their updates."
)
