# Runs a member's agent. The base image must use glibc, so Alpine does not work. Build it in the checkout:
#
#   docker build --tag guildhall --file examples/deployment/agent.Dockerfile .
#
# Enroll the node as in docs/node-administration.md. agent.toml contains absolute paths, so mount each
# directory at the path that it had during enrollment:
#
#   docker run --detach --init --restart unless-stopped --read-only --tmpfs /tmp --cap-drop ALL \
#     --user "$(id -u guildhall-agent):$(id -g guildhall-agent)" \
#     --volume /etc/guildhall-agent:/etc/guildhall-agent \
#     --volume /var/lib/guildhall-agent:/var/lib/guildhall-agent \
#     --volume /srv/data:/srv/data:ro \
#     guildhall agent run --config /etc/guildhall-agent/agent.toml
#
# The first two volumes must be writable and persistent, because they hold the renewed certificate, the index
# and the noise key. Mount directories rather than single files, or the agent will not see a file that an
# editor has replaced. Pass proxy variables with --env-file.
FROM python:3.11-slim
COPY pyproject.toml README.md /checkout/
COPY src /checkout/src
RUN pip install --no-cache-dir /checkout
ENV HOME=/var/lib/guildhall-agent USER=guildhall-agent
ENTRYPOINT ["guildhall"]
