"""guildhall api"""

from guildhall.cli.roles import create_role_app
from guildhall.config import ApiConfig

app = create_role_app(
    "api", ApiConfig, "An API server: serves profiles, models, balances and settlements over HTTPS."
)
