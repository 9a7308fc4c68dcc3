"""One visit of the production traversal code, without sockets."""

from guildhall.learning.traversal import EncoderPass, run_trunk


def run_visit(model, weights, batch, seed=0):
    """Return the member's gradient."""
    prefix = slice(model.encoder_parameter_count)
    encoder_pass = EncoderPass(model, weights[prefix], batch, seed)
    cut_gradient, gradient = run_trunk(
        model, weights, encoder_pass.activations, batch.tasks, batch.labels, seed
    )
    gradient[prefix] += encoder_pass.run_backward(cut_gradient)
    return gradient
