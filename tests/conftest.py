from hypothesis import settings

from guildhall.runtime import limit_thread_counts

limit_thread_counts()
settings.register_profile("guildhall", derandomize=True, deadline=None, database=None)
settings.load_profile("guildhall")
