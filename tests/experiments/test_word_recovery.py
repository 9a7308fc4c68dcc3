from msgspec.structs import replace

from experiments import word_recovery


def test_decoder_recovers_most_tokens_of_a_visit(monkeypatch, capsys):
    small_spec = replace(word_recovery.SPECS["standin"], vocabulary_size=1024, sequence_length=12)
    monkeypatch.setitem(word_recovery.SPECS, "standin", small_spec)
    word_recovery.measure_recovery("standin", [2], visit_count=2)
    results = dict(field.split("=") for field in capsys.readouterr().out.split())
    assert float(results["precision"]) > 0.5
    assert float(results["recall"]) > 0.5
