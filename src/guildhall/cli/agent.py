"""guildhall agent"""

from guildhall.cli.roles import create_role_app
from guildhall.config import AgentConfig

app = create_role_app("agent", AgentConfig, "A member's node: reads private data and runs the encoder.")
