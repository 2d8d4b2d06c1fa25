ahead_part(base Threads::Threads ${CMAKE_DL_LIBS})
